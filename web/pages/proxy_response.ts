/** Whether a proxy has answered because its server is down. A gateway's own status 503 has plain text. */
export function isProxyFailure(response: Response): boolean {
  const isHtml = response.headers.get("Content-Type")?.includes("html") ?? false;
  return [502, 504].includes(response.status) || (response.status === 503 && isHtml);
}
